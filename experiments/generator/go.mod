module heatsink/experiments/generator

go 1.26.0

require (
	github.com/dchest/siphash v1.2.3 // indirect
	github.com/prometheus/procfs v0.22.0 // indirect
	github.com/valyala/fasthttp v1.80.0
	golang.org/x/sync v0.25.0 // indirect
	golang.org/x/sys v0.50.0
)

require (
	github.com/klauspost/compress v1.20.4 // indirect
	github.com/molecule-man/go-brrr v1.3.1 // indirect
	github.com/valyala/bytebufferpool v1.0.0 // indirect
	golang.org/x/tools v0.52.0 // indirect
)

require heatsink v0.0.0

replace heatsink => ../..
