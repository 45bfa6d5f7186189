import com.sun.net.httpserver.HttpServer;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's HTTP server with a HikariCP pool that connects at boot. */
public class Server {
  interface Route {
    String render(String seed) throws Exception;
  }

  static HikariDataSource pool;

  static String computeMD5(String text) throws Exception {
    return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes()));
  }

  static List<String> listItems(String seed) throws Exception {
    List<String> items = new ArrayList<>();
    for (int index = 0; index < 50; index++) items.add(computeMD5(seed + "-" + index));
    return items;
  }

  static String signSeed(String seed) throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(System.getenv("SECRET").getBytes(), "HmacSHA256"));
    return HexFormat.of().formatHex(mac.doFinal(seed.getBytes()));
  }

  static String queryDigest(String seed) throws Exception {
    if (pool == null) return computeMD5(seed);
    try (var connection = pool.getConnection(); var statement = connection.prepareStatement("SELECT md5(?)")) {
      statement.setString(1, seed);
      var rows = statement.executeQuery();
      rows.next();
      return rows.getString(1);
    }
  }

  static void addRoute(HttpServer server, String path, Route route) {
    server.createContext(path, exchange -> {
      try (exchange) {
        byte[] body = route.render(String.valueOf(exchange.getRequestURI().getQuery()).replace("seed=", "")).getBytes();
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
      } catch (Exception error) {
        error.printStackTrace();
      }
    });
  }

  public static void main(String[] arguments) throws Exception {
    if (System.getenv("DATABASE_URL") != null) {
      URI database = URI.create(System.getenv("DATABASE_URL"));
      HikariConfig config = new HikariConfig();
      config.setJdbcUrl("jdbc:postgresql://" + database.getHost() + ":" + database.getPort() + database.getPath());
      config.setUsername(database.getUserInfo());
      pool = new HikariDataSource(config);
    }
    HttpServer server = HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0);
    addRoute(server, "/", seed -> "<ul><li>" + String.join("</li><li>", listItems(seed)) + "</li></ul>");
    addRoute(server, "/items", seed -> "[\"" + String.join("\",\"", listItems(seed)) + "\"]");
    addRoute(server, "/sign", Server::signSeed);
    addRoute(server, "/file", seed -> Files.readString(Path.of("data.txt")));
    addRoute(server, "/query", Server::queryDigest);
    addRoute(server, "/probe", seed -> UUID.randomUUID() + " " + Math.random() + " " + System.currentTimeMillis() + " " + System.nanoTime() / 1000000);
    server.setExecutor(Executors.newCachedThreadPool());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println("shutdown complete")));
    server.start();
  }
}
