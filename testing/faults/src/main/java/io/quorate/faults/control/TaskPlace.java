package io.quorate.faults.control;

/**
 * Where a task stands in its job.
 *
 * @param round 0 for a map
 * @param index its position in its round
 */
public record TaskPlace(String job, int round, int index, int tasksInRound) {

    @Override
    public String toString() {
        return (round == 0 ? "map " + index : "reduce " + index + " of round " + round) + " of job " + job;
    }
}
