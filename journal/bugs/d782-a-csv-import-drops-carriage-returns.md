# D782: an import from CSV dropped carriage returns from strings

**Found by** an independent tester, who imported a quoted field with a CRLF in it. The import was `COMPLETED`, and the string had only the LF.

Go's `encoding/csv` does that by design. Its reader tells the offset of each record, so the import now keeps the record's text, and puts back the CRs that it had. Doubling them beforehand would be shorter, but needs to know what is between quotes, and one stray quote would then spoil every later record.

**Test.** `TestAQuotedFieldKeepsItsLineEnds`.
