package org.nauset.gateway.internal.store;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Fails or suspends the commit of the next transaction that adds a pending row, on any connection of one instance. */
public final class DatabaseFaults {
    /** What has become of a failed commit. */
    public enum CommitFault {
        ROLLED_BACK,
        COMMITTED
    }

    public final AtomicReference<CommitFault> nextInsertFault = new AtomicReference<>();
    public volatile CountDownLatch resumeSignal = new CountDownLatch(0);
    /** Suspends every statement. */
    public volatile CountDownLatch heartbeatSignal = new CountDownLatch(0);

    public volatile boolean isHeartbeatSuspended;
    public final AtomicInteger heartbeatCount = new AtomicInteger();
    /** The commits that have added a pending row. */
    public final AtomicInteger insertCommitCount = new AtomicInteger();

    private boolean hasInserted;

    public Database.Connector wrapConnector(Database.Connector connector) {
        return identity -> wrapDatabase(connector.openDatabase(identity));
    }

    public static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }

    private Database wrapDatabase(Database database) {
        return Reflection.newProxy(Database.class, (proxy, method, arguments) -> {
            if (method.getName().equals("sendHeartbeat")) {
                CountDownLatch signal = heartbeatSignal;
                isHeartbeatSuspended = signal.getCount() > 0;
                signal.await();
                heartbeatCount.incrementAndGet();
            }
            Object result = invokeMethod(database, method, arguments);
            return result instanceof Connection connection ? wrapConnection(connection) : result;
        });
    }

    private Connection wrapConnection(Connection connection) {
        return Reflection.newProxy(Connection.class, (proxy, method, arguments) -> {
            if (method.getName().equals("commit") && hasInserted) {
                hasInserted = false;
                insertCommitCount.incrementAndGet();
                injectFault(connection);
            }
            Object result = invokeMethod(connection, method, arguments);
            return result instanceof PreparedStatement statement
                            && arguments[0].toString().startsWith("INSERT INTO nauset_pending")
                    ? watchInserts(statement)
                    : result;
        });
    }

    private PreparedStatement watchInserts(PreparedStatement statement) {
        return Reflection.newProxy(PreparedStatement.class, (proxy, method, arguments) -> {
            hasInserted = true;
            return invokeMethod(statement, method, arguments);
        });
    }

    private void injectFault(Connection connection) throws SQLException, InterruptedException {
        resumeSignal.await();
        CommitFault fault = nextInsertFault.getAndSet(null);
        if (fault == CommitFault.COMMITTED) {
            connection.commit();
        }
        if (fault != null) {
            throw new SQLException("the connection was lost during the commit");
        }
    }
}
