package io.quorate.engine.work;

import java.io.Serializable;

public sealed interface Work extends Serializable permits Bundle, Audit, SurveyStep, Scene {}
