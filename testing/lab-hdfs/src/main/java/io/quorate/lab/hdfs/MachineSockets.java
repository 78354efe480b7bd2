package io.quorate.lab.hdfs;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.SocketChannel;
import javax.net.SocketFactory;

/**
 * Makes Hadoop's calls come from their machine's own address. The NameNode knows DataNodes and
 * readers by the address that they call from, and on loopback that is 127.0.0.1 unless they bind
 * another: all DataNodes would be one, and no read would be local.
 */
public final class MachineSockets extends SocketFactory {
    private static final String MACHINE_ADDRESS = System.getenv().getOrDefault("SPARK_LOCAL_IP", "127.0.0.1");

    @Override
    public Socket createSocket() throws IOException {
        // Hadoop's timeouts need a socket that has a channel.
        return SocketChannel.open()
                .bind(new InetSocketAddress(MACHINE_ADDRESS, 0))
                .socket();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        Socket socket = createSocket();
        socket.connect(new InetSocketAddress(host, port));
        return socket;
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createSocket(InetAddress.getByName(host), port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        return new Socket(host, port, localHost, localPort);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return new Socket(host, port, localHost, localPort);
    }
}
