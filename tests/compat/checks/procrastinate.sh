# Procrastinate installs its schema, and a worker that never polls is woken by NOTIFY to run each job once.
take_example
enter_python
on_both python jobs.py
