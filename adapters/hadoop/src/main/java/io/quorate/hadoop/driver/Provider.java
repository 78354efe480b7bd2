package io.quorate.hadoop.driver;

import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.mapreduce.protocol.ClientProtocol;
import org.apache.hadoop.mapreduce.protocol.ClientProtocolProvider;

/** Hadoop's way of finding a cluster. This one comes first on the class path, and takes every job, whatever its framework. */
public final class Provider extends ClientProtocolProvider {
    @Override
    public ClientProtocol create(Configuration configuration) {
        return (ClientProtocol) Proxy.newProxyInstance(
                Provider.class.getClassLoader(),
                new Class<?>[] {ClientProtocol.class},
                new Connection(Session.current(), configuration));
    }

    @Override
    public ClientProtocol create(InetSocketAddress address, Configuration configuration) {
        return create(configuration);
    }

    @Override
    public void close(ClientProtocol protocol) {}
}
