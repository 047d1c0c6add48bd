package org.nauset.cli.observer;

import java.nio.file.Path;
import java.time.Duration;
import org.nauset.admin.UsageException;
import org.nauset.cli.ConfigOption;
import org.nauset.cli.validator.ImportArchiveCommand;
import org.nauset.cli.validator.ValidatorCommand;
import org.nauset.observer.ObserverConfig;
import org.nauset.observer.ObserverProcess;
import org.nauset.observer.Promotion;
import org.nauset.validator.runtime.LibraryPreloader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset observer}. */
@Command(
        name = "observer",
        description = "Runs a node that follows and serves the order without voting.",
        subcommands = ObserverCommand.ObserverImportCommand.class)
public final class ObserverCommand {
    /** It inherits the options and the help. */
    @Command(name = "import-archive")
    static final class ObserverImportCommand extends ImportArchiveCommand {
        @Override
        protected Target readTarget(Path configFile) {
            ObserverConfig config = ObserverConfig.read(configFile);
            return new Target(
                    config.genesis(), config.storage(), config.createStoreSettings(), config.metricsListenAddress());
        }
    }

    private static final int MAX_TIMEOUT_SECONDS = 86_400;

    static final class TimeoutOption {
        @Option(
                names = "--timeout-seconds",
                defaultValue = "60",
                paramLabel = "S",
                description = "The limit of the wait. Default: 60.")
        int seconds;

        Promotion createPromotion(ConfigOption configOption) {
            long checkedSeconds = UsageException.checkOptionRange("timeout_seconds", seconds, 1, MAX_TIMEOUT_SECONDS);
            return new Promotion(ObserverConfig.read(configOption.getFile()), Duration.ofSeconds(checkedSeconds));
        }
    }

    @Command(
            name = "run",
            description = "Runs one observer, or the validator that it has become, until SIGTERM or SIGINT.")
    int runObserver(@Mixin ConfigOption configOption) {
        LibraryPreloader.startPreloading();
        return ObserverProcess.run(ObserverConfig.read(configOption.getFile()));
    }

    @Command(name = "init-archive", description = "Marks archive_directory as the archive. Its volume must be mounted.")
    void initializeArchive(
            @Mixin ConfigOption configOption,
            @Option(
                            names = "--new-volume",
                            description =
                                    "Confirms that the earlier archive, if any, is lost and not merely unmounted.")
                    boolean isNewVolume) {
        ObserverConfig config = ObserverConfig.read(configOption.getFile());
        ValidatorCommand.markArchive(
                config.storage(), config.createStoreSettings(), configOption.getFile(), isNewVolume);
    }

    @Command(
            name = "check-standby",
            description = "Fails unless the running observer keeps up, and has its validator's current keys.")
    void checkStandby(@Mixin ConfigOption configOption) {
        new Promotion(ObserverConfig.read(configOption.getFile()), Duration.ZERO).checkStandby();
        System.err.println("The standby is ready for a promotion.");
    }

    @Command(
            name = "promote",
            description = "Makes the running observer its member's validator, and waits until that signs.")
    void promoteObserver(
            @Mixin ConfigOption configOption,
            @Mixin TimeoutOption timeout,
            @Option(
                            names = "--force",
                            description = "Also if the first site is running, or the current shares are missing.")
                    boolean isForced) {
        String obstacle = timeout.createPromotion(configOption).promoteObserver(isForced);
        System.err.println(
                obstacle == null ? "The validator is ready." : "The validator runs, but does not vote: " + obstacle);
    }

    @Command(name = "demote", description = "Makes a promoted validator an observer again.")
    void demoteValidator(@Mixin ConfigOption configOption, @Mixin TimeoutOption timeout) {
        boolean isComplete = timeout.createPromotion(configOption).demoteValidator();
        System.err.println(isComplete ? "It is an observer." : "It is not running, and will start as an observer.");
    }
}
