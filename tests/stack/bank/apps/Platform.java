import com.rabbitmq.client.ConnectionFactory;
import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.lang.management.ManagementFactory;
import java.net.URL;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.catalina.startup.Tomcat;
import org.apache.tomcat.util.net.SSLHostConfig;
import org.apache.tomcat.util.net.SSLHostConfigCertificate;

/** What the bank's Java services share: Tomcat, HikariCP, and clients with their default settings. */
record Platform(int port, String home) {
  interface Handler {
    String answer(String page, int item) throws Exception;
  }

  /** Answers /PAGE/ITEM from Tomcat's pool of threads. */
  void serve(boolean tls, Handler handler) throws Exception {
    var tomcat = new Tomcat();
    tomcat.setBaseDir(home);
    tomcat.setPort(port);
    var connector = tomcat.getConnector();
    if (tls) {
      var host = new SSLHostConfig();
      var certificate = new SSLHostConfigCertificate(host, SSLHostConfigCertificate.Type.EC);
      certificate.setCertificateFile("/var/lib/bank/tls.pem");
      certificate.setCertificateKeyFile("/var/lib/bank/tls.key");
      host.addCertificate(certificate);
      connector.addSslHostConfig(host);
      connector.setProperty("SSLEnabled", "true");
    }
    var context = tomcat.addContext("", null);
    Tomcat.addServlet(context, "pages", new HttpServlet() {
      @Override
      protected void doGet(HttpServletRequest request, HttpServletResponse response) throws ServletException {
        var path = request.getRequestURI().split("/");
        try {
          var body = handler.answer(path[1], Integer.parseInt(path[2])).getBytes();
          response.setContentLength(body.length);
          response.getOutputStream().write(body);
        } catch (Exception failure) {
          throw new ServletException(failure);
        }
      }
    });
    context.addServletMappingDecoded("/*", "pages");
    tomcat.start();
    tomcat.getServer().await();
  }

  static HikariDataSource pool(String address, String options) {
    var pool = new HikariDataSource();
    pool.setJdbcUrl("jdbc:mariadb://" + address + "/bank?user=bank" + options);
    return pool;
  }

  /** Returns the first column of all rows, joined. */
  static String execute(Connection connection, String sql, int value) throws SQLException {
    try (var statement = connection.prepareStatement(sql)) {
      statement.setInt(1, value);
      var text = new StringBuilder();
      if (statement.execute()) {
        for (var rows = statement.getResultSet(); rows.next();) text.append(rows.getString(1));
      }
      return text.toString();
    }
  }

  static com.rabbitmq.client.Connection broker() throws Exception {
    var factory = new ConnectionFactory();
    factory.setHost("broker.bank.test");
    return factory.newConnection();
  }

  /** A blocking call, over a connection that is kept alive. */
  static String fetch(String url) throws Exception {
    try (var body = new URL(url).openStream()) {
      return new String(body.readAllBytes());
    }
  }

  static void work(double medianMs) {
    var threads = ManagementFactory.getThreadMXBean();
    double nanos = 1e6 * medianMs * Math.exp(0.25 * ThreadLocalRandom.current().nextGaussian());
    for (double end = threads.getCurrentThreadCpuTime() + nanos; threads.getCurrentThreadCpuTime() < end;) {
      Thread.onSpinWait();
    }
  }
}
