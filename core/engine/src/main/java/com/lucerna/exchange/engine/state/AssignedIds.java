package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.protocol.Limits;

/** The highest account id or key id in each range. No id is ever freed, so loading the records restores both. */
public final class AssignedIds {
    private final IdSet ids;
    private int maxAdministratorId;
    private int maxEngineId;

    AssignedIds(IdSet ids) {
        this.ids = ids;
    }

    void addId(int id) {
        ids.addId(id);
        if (Limits.isEngineId(id)) {
            maxEngineId = Math.max(maxEngineId, id);
        } else if (id <= EngineLimits.MAX_ID && !Limits.isOwnerKeyId(id)) {
            maxAdministratorId = Math.max(maxAdministratorId, id);
        }
    }

    /** Returns the highest id that {@code rules} do not reserve. */
    public int getMaxId(Rules rules) {
        return Math.max(maxAdministratorId, rules.separatesIdRanges() ? 0 : maxEngineId);
    }

    /** Returns the highest id in the engine's range, or 0. */
    public int getMaxEngineId() {
        return maxEngineId;
    }

    /**
     * Returns the lowest unused id of the engine's range, which exceeds {@link Limits#LAST_ENGINE_ID} if there is none. A {@code minId}
     * within the range is a lower bound for this call only, so that no sender can use up the ids of others.
     */
    public int findUnusedEngineId(int minId) {
        return ids.findUnusedIdFrom(Limits.isEngineId(minId) ? minId : Limits.FIRST_ENGINE_ID);
    }
}
