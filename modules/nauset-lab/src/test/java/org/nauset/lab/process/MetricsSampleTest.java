package org.nauset.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MetricsSampleTest {
    @Test
    void countsOnlyAuthenticatedClientConnections() {
        MetricsSample sample = MetricsSample.parseMetrics(0, 0, 0, """
                nauset_last_signed_round 1
                nauset_quorum_round 1
                nauset_epoch 0
                nauset_certified_height 1
                nauset_cluster_height 1
                nauset_missing_block_height 0
                nauset_next_position 0
                nauset_retained_units 4
                nauset_fetch_requests_total 0
                nauset_heap_after_gc_bytes 0
                nauset_process_cpu_seconds_total 1
                process_files_open_files 200
                nauset_client_connections 100.0
                nauset_member_resource_usage{member="0",resource="connections"} 2.0
                nauset_member_resource_usage{member="0",resource="streams"} 7.0
                nauset_member_resource_usage{member="1",resource="connections"} 3.0
                """);
        assertThat(sample.getValue(MetricsSample.Column.CLIENT_CONNECTION_COUNT))
                .isEqualTo(5);
    }
}
