import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/**
 * Tellers move money at once, each transfer exactly once, and then the books are checked.
 *
 * <p>usage: mvn compile exec:java -Dexec.args="URL..."
 */
public class Wallet {
  static final int ACCOUNTS = 20;
  /** Unlike the other drivers, this one does not look in the environment by itself. */
  static final String PASSWORD = System.getenv("PGPASSWORD");

  static final int TELLERS = 8;
  static final int TRANSFERS_EACH = 100;
  static final int MAX_ATTEMPTS = 50;

  /** A conflict, a deadlock, an overload, and a commit whose outcome is unknown. */
  static final Set<String> WORTH_A_RETRY = Set.of("40001", "40P01", "53000", "40003");

  static final String CHECK_VIOLATION = "23514";
  static final Random RANDOM = new Random();

  record Transfer(UUID id, int payer, int payee, BigDecimal amount) {
    static Transfer atRandom() {
      int[] pair = RANDOM.ints(1, ACCOUNTS + 1).distinct().limit(2).toArray();
      var amount = BigDecimal.valueOf(RANDOM.nextInt(1, 5001), 2);
      return new Transfer(UUID.randomUUID(), pair[0], pair[1], amount);
    }

    /** Makes the transfer unless an earlier attempt did, so it is always safe to call again. */
    void pay(Connection db) throws SQLException {
      var insert = """
          INSERT INTO transfers (id, payer, payee, amount) VALUES (?, ?, ?, ?)
          ON CONFLICT (id) DO NOTHING""";
      if (update(db, insert, id, payer, payee, amount) == 0) return;
      // Taking accounts in order avoids deadlocks.
      for (var leg : new TreeMap<>(Map.of(payer, amount.negate(), payee, amount)).entrySet()) {
        update(db, "UPDATE accounts SET balance = balance + ? WHERE id = ?", leg.getValue(), leg.getKey());
      }
    }
  }

  static int update(Connection db, String sql, Object... values) throws SQLException {
    try (var statement = db.prepareStatement(sql)) {
      for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
      return statement.executeUpdate();
    }
  }

  interface Work {
    void run(Connection db) throws SQLException;
  }

  /** Holds one connection, and turns to the next server when that is lost. */
  static class Teller implements Callable<List<UUID>> {
    final String[] urls;
    int server;
    Connection db;

    Teller(String[] urls, int first) {
      this.urls = urls;
      this.server = first;
    }

    boolean isLost() throws SQLException {
      return db == null || db.isClosed();
    }

    void inTransaction(Work work) throws SQLException {
      if (isLost()) {
        db = DriverManager.getConnection(urls[server++ % urls.length], null, PASSWORD);
        db.setAutoCommit(false);
      }
      try {
        work.run(db);
        db.commit();
      } finally {
        if (!isLost()) db.rollback();
      }
    }

    void retrying(Work work) throws SQLException, InterruptedException {
      for (int attempt = 1; ; attempt++) {
        try {
          inTransaction(work);
          return;
        } catch (SQLException error) {
          boolean mayRetry = isLost() || WORTH_A_RETRY.contains(error.getSQLState());
          if (attempt == MAX_ATTEMPTS || !mayRetry) throw error;
        }
        Thread.sleep(RANDOM.nextInt(2 << Math.min(attempt, 9)));
      }
    }

    /** Returns the ids of the transfers that were paid. The others lacked the funds. */
    @Override
    public List<UUID> call() throws SQLException, InterruptedException {
      var paid = new ArrayList<UUID>();
      for (int i = 0; i < TRANSFERS_EACH; i++) {
        var transfer = Transfer.atRandom();
        try {
          retrying(transfer::pay);
          paid.add(transfer.id);
        } catch (SQLException error) {
          if (!CHECK_VIOLATION.equals(error.getSQLState())) throw error;
        }
      }
      return paid;
    }
  }

  static void checkBooks(Connection db, List<UUID> paid) throws SQLException {
    try (var query = db.prepareStatement("""
        SELECT count(*), count(*) FILTER (WHERE id = ANY (?)), (SELECT count(*) FROM discrepancies)
        FROM transfers""")) {
      query.setArray(1, db.createArrayOf("uuid", paid.toArray()));
      var found = query.executeQuery();
      found.next();
      if (found.getInt(1) != paid.size() || found.getInt(2) != paid.size() || found.getInt(3) != 0) {
        throw new IllegalStateException("the books are wrong");
      }
    }
  }

  public static void main(String[] urls) throws Exception {
    if (urls.length == 0) throw new IllegalArgumentException("name at least one URL");
    var tellers = IntStream.range(0, TELLERS).mapToObj(number -> new Teller(urls, number)).toList();
    var pool = Executors.newFixedThreadPool(TELLERS);
    var shifts = pool.invokeAll(tellers);
    pool.shutdown();

    var paid = new ArrayList<UUID>();
    for (var shift : shifts) paid.addAll(shift.get());
    tellers.get(0).retrying(db -> checkBooks(db, paid));
    System.out.printf("%d of %d transfers paid, and the books agree%n", paid.size(), TELLERS * TRANSFERS_EACH);
  }
}
