import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Random;
import java.util.Timer;
import java.util.TimerTask;

/** Has a timer on the wall clock. The arguments are "rate" or "delay", and optionally a database's host. */
public class Server {
    static final Random generator = new Random();
    static Socket connection;

    public static void main(String[] arguments) throws Exception {
        if (arguments.length > 1) {
            connection = new Socket(arguments[1], 5432);
        }
        var task = new TimerTask() { public void run() {} };
        if (arguments[0].equals("rate")) {
            new Timer().scheduleAtFixedRate(task, 1000, 1000);
        } else {
            new Timer().schedule(task, 1000, 1000);
        }
        HttpServer.create(new InetSocketAddress(Integer.parseInt(System.getenv("PORT"))), 0).start();
    }
}
