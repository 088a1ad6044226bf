# River installs its schema, and two clients work each job once: unique, scheduled and retried ones too.
take_example
go build
on_both ./jobs
