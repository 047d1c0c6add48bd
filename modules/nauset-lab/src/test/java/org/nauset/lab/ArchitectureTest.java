package org.nauset.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.ValidatorStore;

/** The dependency rules of the whole project. This is the only module that sees all the others. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("org.nauset");
    private static final String CONSENSUS = "org.nauset.consensus..";

    /** The released client jar relocates these libraries, and an application may bring other versions of them. */
    @Test
    void durableGatewayUsesNoRelocatedLibrary() {
        noClasses()
                .that()
                .resideInAPackage("org.nauset.gateway..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("com.google.common..", "com.google.protobuf..", "io.grpc..", "io.netty..")
                .check(CLASSES);
    }

    @Test
    void onlyTheSimulatorUsesTheInternalsOfTheClient() {
        noClasses()
                .that()
                .resideOutsideOfPackages("org.nauset.client..", "org.nauset.simulator..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.nauset.client..internal..")
                .check(CLASSES);
    }

    @Test
    void gatewayStateMachineUsesOnlyItsPorts() {
        noClasses()
                .that()
                .resideInAPackage("org.nauset.gateway.internal.session")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.sql..",
                        "java.net..",
                        "java.io..",
                        "java.security..",
                        "..gateway.internal.journal..",
                        "..gateway.internal.store..",
                        "..gateway.internal.cluster..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, System.class)
                .orShould()
                .accessTargetWhere(describeAccess("a clock or an executor", ".*\\.(now|\\w+Async)\\(.*"))
                .check(CLASSES);
    }

    @Test
    void modulesDependOnlyDownward() {
        layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .layer("protocol")
                .definedBy("org.nauset.protocol..")
                .layer("client")
                .definedBy("org.nauset.client..")
                .layer("consensus")
                .definedBy(CONSENSUS)
                .layer("storage")
                .definedBy("org.nauset.storage..")
                .layer("s3")
                .definedBy("org.nauset.s3..")
                .layer("validator")
                .definedBy("org.nauset.validator..")
                .layer("gateway")
                .definedBy("org.nauset.gateway..")
                .layer("metrics")
                .definedBy("org.nauset.metrics..")
                .layer("http")
                .definedBy("org.nauset.http..")
                .layer("admin")
                .definedBy("org.nauset.admin..")
                .layer("observer")
                .definedBy("org.nauset.observer..")
                .layer("pkcs11")
                .definedBy("org.nauset.pkcs11..")
                .layer("simulator")
                .definedBy("org.nauset.simulator..")
                .layer("cli")
                .definedBy("org.nauset.cli..")
                .layer("lab")
                .definedBy("org.nauset.lab..")
                .whereLayer("protocol")
                .mayNotAccessAnyLayer()
                .whereLayer("client")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("consensus")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("storage")
                .mayOnlyAccessLayers("protocol", "consensus")
                .whereLayer("s3")
                .mayOnlyAccessLayers("protocol", "storage")
                .whereLayer("s3")
                .mayOnlyBeAccessedByLayers("validator")
                .whereLayer("validator")
                .mayOnlyAccessLayers("protocol", "consensus", "storage", "s3", "metrics")
                .whereLayer("metrics")
                .mayNotAccessAnyLayer()
                .whereLayer("gateway")
                .mayOnlyAccessLayers("protocol", "client")
                .whereLayer("http")
                .mayOnlyAccessLayers("protocol", "client", "gateway", "metrics")
                .whereLayer("observer")
                .mayOnlyAccessLayers("protocol", "client", "consensus", "storage", "validator")
                .whereLayer("pkcs11")
                .mayOnlyAccessLayers("protocol")
                .whereLayer("pkcs11")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("admin")
                .mayOnlyAccessLayers("protocol", "client", "consensus", "storage", "validator")
                .whereLayer("simulator")
                .mayOnlyAccessLayers("protocol", "client", "gateway", "consensus", "storage", "validator")
                .whereLayer("simulator")
                .mayOnlyBeAccessedByLayers("lab")
                .whereLayer("lab")
                .mayNotBeAccessedByAnyLayer()
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"protocol", "client", "consensus", "storage", "validator", "gateway", "http", "admin", "cli"})
    void subpackagesOfAProductionModuleFormNoCycle(String module) {
        slices().matching("org.nauset." + module + ".(*)..")
                .should()
                .beFreeOfCycles()
                .check(CLASSES);
    }

    @Test
    void catchUpNeedsNoDag() {
        noClasses()
                .that()
                .haveNameMatching(".*consensus\\.(sync\\.(?!GraphUnits).*|block\\.CertifiedChain.*)")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("..consensus.dag..", "..consensus.verification..")
                .check(CLASSES);
    }

    @Test
    void orderingRuleAndLedgerKnowNothingOfPeersOrStorage() {
        noClasses()
                .that()
                .resideInAnyPackage("..consensus.ordering..", "..consensus.ledger..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "..consensus.message..",
                        "..consensus.dag..",
                        "..consensus.fork..",
                        "..consensus.sync..",
                        "..consensus.context..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(
                        Clock.class,
                        CorePorts.class,
                        CoreSettings.class,
                        CoreTuning.class,
                        PeerNetwork.class,
                        ValidatorStore.class)
                .check(CLASSES);
    }

    @Test
    void consensusUsesNoThreadsSocketsOrFiles() {
        noClasses()
                .that()
                .resideInAPackage(CONSENSUS)
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "javax.net..",
                        "java.io..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "java.util.concurrent.locks..",
                        "io.netty..",
                        "io.grpc..",
                        "org.nauset.protocol.file..",
                        "org.nauset.protocol.tls..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(
                        "java\\.lang\\.(Thread|Process|Runtime).*(?<!Exception)|java\\.util\\.Timer|java\\.util\\.concurrent\\.(?!Concurrent).*")
                .orShould()
                .accessTargetWhere(describeAccess("a parallel stream", ".*\\.parallel\\w*\\(.*"))
                .check(CLASSES);
    }

    @Test
    void consensusUsesNoClockOrUnseededRandomness() {
        noClasses()
                .that()
                .resideInAPackage(CONSENSUS)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("java.time..")
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching(".*\\.(SecureRandom|ThreadLocalRandom|UUID|Date|Calendar|Stopwatch)")
                .orShould()
                .accessTargetWhere(
                        describeAccess(
                                "a clock or a generator without a seed",
                                "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode)\\(.*|.*Math\\.random\\(\\)|.*Random\\.<init>\\(\\)|.*Collections\\.shuffle\\(java\\.util\\.List\\)|.*RandomGenerator\\.(getDefault|of)\\(.*"))
                .check(CLASSES);
    }

    @Test
    void testSupportIsOnlyInTheLabAndTheSimulator() {
        for (JavaClass javaClass : CLASSES) {
            String module = javaClass.getPackageName().replaceAll("org\\.nauset\\.(\\w+).*", "$1");
            assertThat(javaClass.getSource().orElseThrow().getUri().toString()).contains("/nauset-" + module + "/");
        }
        noClasses()
                .that()
                .resideOutsideOfPackages("org.nauset.lab..", "org.nauset.simulator..")
                .should()
                .haveNameMatching(".*(Adversar|Byzantine|Lying|Lie\\b|Faulty|Simulat|Fake).*")
                .orShould()
                .beAssignableTo(DescribedPredicate.describe(
                        "a substitute for the real cryptography",
                        javaClass -> javaClass.getRawInterfaces().stream()
                                        .anyMatch(type -> type.isEquivalentTo(SignatureSchemes.class))
                                && !javaClass.isEquivalentTo(NativeSignatureSchemes.class)))
                .check(CLASSES);
    }

    private static DescribedPredicate<JavaAccess<?>> describeAccess(String description, String targetPattern) {
        return DescribedPredicate.describe(
                description, access -> access.getTarget().getFullName().matches(targetPattern));
    }
}
