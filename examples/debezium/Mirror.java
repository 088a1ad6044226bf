import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.util.Map;
import java.util.Properties;

/**
 * Prints each change to a database as a line of JSON, with Debezium's embedded engine. It begins with
 * a snapshot, and keeps its place in the file `offsets`. It connects as libpq's variables say.
 */
public class Mirror {
  public static void main(String[] arguments) throws Exception {
    Properties settings = new Properties();
    settings.putAll(Map.of(
        "name", "mirror",
        "topic.prefix", "mirror",
        "connector.class", "io.debezium.connector.postgresql.PostgresConnector",
        "plugin.name", "pgoutput",
        "provide.transaction.metadata", "true",
        "offset.storage.file.filename", "offsets",
        "offset.flush.interval.ms", "0",
        "converter.schemas.enable", "false"));
    Map.of(
            "hostname", "PGHOST", "port", "PGPORT", "dbname", "PGDATABASE", "user", "PGUSER",
            "password", "PGPASSWORD", "sslmode", "PGSSLMODE", "sslrootcert", "PGSSLROOTCERT")
        .forEach((name, variable) -> settings.compute("database." + name, (key, none) -> System.getenv(variable)));

    DebeziumEngine.create(Json.class)
        .using(settings)
        .using((isSuccess, message, error) -> {
          if (error != null) {
            error.printStackTrace();
          }
          System.exit(isSuccess ? 0 : 1);
        })
        .notifying(event -> System.out.println(event.value()))
        .build()
        .run();
  }
}
