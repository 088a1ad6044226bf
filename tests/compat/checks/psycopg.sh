# The wallet in Python.
take_example
enter_python
on_both survives python wallet.py
