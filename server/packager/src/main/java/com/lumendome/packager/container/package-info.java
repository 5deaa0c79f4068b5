/** Reads the tags, tracks and packet times of a film's file. */
@NullMarked
package com.lumendome.packager.container;

import org.jspecify.annotations.NullMarked;
