# The wallet in Go.
take_example
go build
on_both survives ./wallet
