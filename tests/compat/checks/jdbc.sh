# The wallet in Java.
wallet() { mvn --batch-mode --quiet exec:java -Dexec.args="${*/#/jdbc:}"; }

take_example
mvn --batch-mode --quiet compile
on_both survives wallet
