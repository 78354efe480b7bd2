package io.quorate.engine.work;

import java.io.Serializable;

/** What an {@link Assignment} asks of a machine. */
public sealed interface Work extends Serializable permits Bundle, Audit, SurveyStep, Scene, Probe {}
