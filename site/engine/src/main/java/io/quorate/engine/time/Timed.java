package io.quorate.engine.time;

import io.quorate.protocol.wire.MachineTime;
import java.io.Serializable;

/**
 * An executor's message to the driver, with a reading of its clocks.
 *
 * @param message null if it has nothing else to say, and wants no answer
 * @param reading a {@link MachineTime}. Java would serialize one by reflection, at many times the cost
 */
@SuppressWarnings("ArrayRecordComponent")
public record Timed(Object message, byte[] reading) implements Serializable {}
