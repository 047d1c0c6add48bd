package org.nauset.gateway;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.nauset.gateway.internal.journal.Database;

/** Fails or suspends the commit of the next transaction that adds a pending row. */
final class FaultyDatabase implements Database {
    enum CommitFault {
        ROLLED_BACK,
        COMMITTED
    }

    /** Shared by the connections of one gateway. */
    static final class Faults {
        final AtomicReference<CommitFault> nextInsertFault = new AtomicReference<>();
        volatile CountDownLatch resumeSignal = new CountDownLatch(0);
        /** Suspends every statement. */
        volatile CountDownLatch heartbeatSignal = new CountDownLatch(0);

        volatile boolean isHeartbeatSuspended;
        final AtomicInteger heartbeatCount = new AtomicInteger();
    }

    private final Database database;
    private final Faults faults;
    private boolean hasInserted;

    FaultyDatabase(Database database, Faults faults) {
        this.database = database;
        this.faults = faults;
    }

    @Override
    public Connection getConnection() {
        return Reflection.newProxy(Connection.class, (proxy, method, arguments) -> {
            if (method.getName().equals("commit") && hasInserted) {
                hasInserted = false;
                injectFault();
            }
            Object result = invokeMethod(database.getConnection(), method, arguments);
            return result instanceof PreparedStatement statement
                            && arguments[0].toString().startsWith("INSERT INTO nauset_pending")
                    ? watchInserts(statement)
                    : result;
        });
    }

    @Override
    public String getPrimaryKeyType() {
        return database.getPrimaryKeyType();
    }

    @Override
    public boolean tryLock() throws SQLException {
        return database.tryLock();
    }

    @Override
    public String getDurabilityCondition() {
        return database.getDurabilityCondition();
    }

    @Override
    public void sendHeartbeat() throws SQLException {
        CountDownLatch signal = faults.heartbeatSignal;
        faults.isHeartbeatSuspended = signal.getCount() > 0;
        Uninterruptibles.awaitUninterruptibly(signal);
        faults.heartbeatCount.incrementAndGet();
        database.sendHeartbeat();
    }

    @Override
    public String getRowVersionExpression() {
        return database.getRowVersionExpression();
    }

    @Override
    public void close() throws SQLException {
        database.close();
    }

    private PreparedStatement watchInserts(PreparedStatement statement) {
        return Reflection.newProxy(PreparedStatement.class, (proxy, method, arguments) -> {
            hasInserted = true;
            return invokeMethod(statement, method, arguments);
        });
    }

    private void injectFault() throws SQLException, InterruptedException {
        faults.resumeSignal.await();
        CommitFault fault = faults.nextInsertFault.getAndSet(null);
        if (fault == CommitFault.COMMITTED) {
            database.getConnection().commit();
        }
        if (fault != null) {
            throw new SQLException("the connection was lost during the commit");
        }
    }

    static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException exception) {
            throw exception.getCause();
        }
    }
}
