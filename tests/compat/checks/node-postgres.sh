# The wallet in JavaScript.
take_example
npm ci
on_both survives node wallet.js
