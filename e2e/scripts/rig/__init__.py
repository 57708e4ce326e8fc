"""What the scripts share. ../README.md says what each module is for."""
