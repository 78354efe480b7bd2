package io.quorate.coordinator.delivery;

import io.quorate.transport.SealCount;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * What one site can tell of a night, for people.
 *
 * @param banks by code: those in the federation's file, and any other that has delivered
 * @param sites those whose lists it has, its own among them
 */
public record NightSurvey(SortedMap<String, Bank> banks, SortedSet<String> sites) {
    /**
     * One bank's part of the night.
     *
     * @param files the latest of each name, corrections too
     */
    public record Bank(boolean isClosed, List<SealCount.Holders> files) {}
}
