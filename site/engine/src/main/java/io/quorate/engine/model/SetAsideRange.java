package io.quorate.engine.model;

import java.io.Serializable;

/**
 * Where a machine has the records that one map set aside for one stripe. The job's serial, the run and the stripe name the file.
 *
 * @param task the number that the map had in that job
 */
public record SetAsideRange(int job, long run, int stripe, int task, long offsetBytes, long lengthBytes)
        implements Serializable {}
