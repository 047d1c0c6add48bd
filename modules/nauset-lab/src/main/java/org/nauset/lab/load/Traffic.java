package org.nauset.lab.load;

import java.util.List;

/** The arrivals of each gateway. They do not depend on how the gateways are divided among threads and hosts. */
interface Traffic {
    /** Returns the instructions per second by which gateways are divided. */
    double getRate(int gatewayIndex);

    List<ArrivalSource> openSources(int gatewayIndex);
}
