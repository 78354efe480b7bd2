package io.quorate.engine.work;

import java.io.Serializable;

/** Where an attempt's segments lie. The slot is the task's position in its bundle. */
public record Place(Machine holder, long bundle, int slot) implements Serializable {}
